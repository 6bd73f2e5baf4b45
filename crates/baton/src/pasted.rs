//! Tokens and URLs as they come out of a chat, a document or a file from Windows.

use baton_api::JoinToken;

use crate::error::Error;

/// Without the spaces, quotes and invisible marks around it.
pub fn bare(text: &str) -> &str {
    text.trim_matches(|it: char| it.is_whitespace() || "\"'`“”‘’„«»\u{200b}\u{feff}".contains(it))
}

pub fn api_token(text: &str) -> Result<String, Error> {
    let token = bare(bare(text).trim_start_matches("Bearer "));
    let problem = if token.is_empty() {
        "is empty".into()
    } else if join_token(token).is_ok() {
        "is one for `baton join`".into()
    } else if let Some(odd) = token.chars().find(|it| !it.is_ascii_graphic()) {
        format!("has {odd:?} in it")
    } else {
        return Ok(token.into());
    };
    Err(Error::Usage(format!(
        "the API token {problem}: give a value from `admin_tokens` or `read_tokens` in a controller's config"
    )))
}

/// `baton invite` prints a whole command.
pub fn join_token(text: &str) -> Result<JoinToken, baton_api::BadToken> {
    let token = bare(bare(text).trim_start_matches("baton join"));
    // It is long enough for a terminal or a mail to have wrapped it.
    token.split_whitespace().collect::<String>().parse()
}

/// It may be the address of the live page, or of the calls.
pub fn api_url(text: &str) -> String {
    let url = bare(text).split('#').next().unwrap_or_default();
    url.trim_end_matches('/').trim_end_matches("/v1").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_token_may_be_wrapped_and_have_its_command_before_it() {
        let token = "m2:node@10.0.0.1:7400/ab/cd";
        for pasted in
            [" baton join m2:node@10.0.0.1:7400/ab/cd\r\n", "“m2:node@10.0.0.1:7400/a\n  b/cd”"]
        {
            assert_eq!(join_token(pasted).unwrap().to_string(), token);
        }
        assert!(api_token(token).unwrap_err().to_string().contains("baton join"));
    }
}
