//! The little HTTP that it takes to see whether a cluster is ready.

use std::time::Duration;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The body of a successful answer.
pub fn get(url: &str, token: Option<&str>) -> Option<String> {
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(ANSWER_TIMEOUT));
    let mut request = config.build().new_agent().get(url);
    if let Some(token) = token {
        request = request.header("Authorization", format!("Bearer {token}"));
    }
    request.call().ok()?.body_mut().read_to_string().ok()
}
