//! Where a repository is, and how its storage is reached.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt, io};

use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientOptions, RetryConfig};
use url::Url;

use crate::folder::Folder;
use crate::storage::Storage;
use crate::{Error, Result, mounts};

/// For one request. With all packs under way, that needs a link of 3 Mbit/s.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// Each place has one spelling, by which schedules and workers are matched.
#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    Folder(PathBuf),
    S3 { bucket: String, prefix: object_store::path::Path },
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bad = || {
            let rule = "a repository is s3://BUCKET/PREFIX or a local folder. Give a server's URL \
                        in AWS_ENDPOINT_URL, and begin a folder that has a colon with ./";
            Error::Usage(rule.into())
        };
        let text = text.trim();
        match text.split_once(':').filter(|(scheme, _)| !scheme.contains('/')) {
            None => {
                Ok(Self::Folder(path::absolute(text).map_err(|_| bad())?.components().collect()))
            }
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("s3") => {
                let rest = rest.strip_prefix("//").ok_or_else(bad)?;
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let prefix = object_store::path::Path::parse(prefix).map_err(|_| bad())?;
                let location = Self::S3 { bucket: bucket.into(), prefix };
                baton_proto::is_valid_name(bucket).then_some(location).ok_or_else(bad)
            }
            Some(_) => Err(bad()),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } if prefix.as_ref().is_empty() => write!(f, "s3://{bucket}"),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

impl Location {
    /// A request that fails is repeated for up to `patience`.
    pub(crate) fn connect(&self, create: bool, patience: Duration) -> Result<Storage> {
        match self {
            Self::Folder(path) => {
                if create && !path.is_dir() {
                    self.check_mounted()?;
                    create_folder(path)
                        .map_err(|error| Error::Usage(format!("{self}: {error}")))?;
                }
                Ok(Storage::Folder(Arc::new(Folder::new(path.clone()))))
            }
            Self::S3 { bucket, prefix } => {
                let s3 = s3(|name| env::var(name).ok(), patience)?.with_bucket_name(bucket);
                #[allow(
                    deprecated,
                    reason = "ring lacks post-quantum key exchange, but needs only gcc"
                )]
                drop(rustls::crypto::ring::default_provider().install_default());
                Ok(Storage::Bucket(Arc::new(PrefixStore::new(s3.build()?, prefix.clone()))))
            }
        }
    }

    /// To be asked before a repository is begun.
    pub(crate) fn check_mounted(&self) -> Result<()> {
        let Self::Folder(path) = self else { return Ok(()) };
        mounts::bare_above(path).map_or(Ok(()), |bare| {
            let [point, file] = [&bare.path, &bare.listed_in].map(|it| it.display());
            Err(Error::Usage(format!(
                "{self} has no repository, and nothing is mounted on {point}. Mount that, or take it \
                 out of {file}"
            )))
        })
    }

    /// Work that has had no answer for this long is hung.
    pub fn silence_max(&self) -> Duration {
        match self {
            Self::Folder(_) => Duration::from_secs(90),
            Self::S3 { .. } => 2 * REQUEST_TIMEOUT,
        }
    }
}

/// It always has static keys. Without them the library would ask the machine's metadata address.
fn s3(variable: impl Fn(&str) -> Option<String>, patience: Duration) -> Result<AmazonS3Builder> {
    let variable = |names: &[&str]| {
        let set = |name: &&str| Some(variable(name)?.trim().to_owned()).filter(|it| !it.is_empty());
        match names.iter().find_map(set) {
            Some(value) if !value.bytes().all(|it| it.is_ascii_graphic()) => {
                Err(Error::Usage(format!("{} has a space or an odd character in it", names[0])))
            }
            value => Ok(value),
        }
    };
    let keys = variable(&["AWS_ACCESS_KEY_ID"])?.zip(variable(&["AWS_SECRET_ACCESS_KEY"])?);
    let Some((id, secret)) = keys else {
        let advice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the bucket's keys. They \
                      are looked for nowhere else";
        return Err(Error::Usage(advice.into()));
    };
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(2), ..BackoffConfig::default() };
    let mut options = ClientOptions::new().with_timeout(REQUEST_TIMEOUT);
    let mut s3 = AmazonS3Builder::new()
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        // A bucket with Object Lock refuses a PUT that has none.
        .with_checksum_algorithm(object_store::aws::Checksum::SHA256)
        .with_retry(RetryConfig { backoff, max_retries: 10_000, retry_timeout: patience });
    if let Some(token) = variable(&["AWS_SESSION_TOKEN"])? {
        s3 = s3.with_token(token);
    }
    if let Some(region) = variable(&["AWS_REGION", "AWS_DEFAULT_REGION"])? {
        if !baton_proto::is_valid_name(&region) {
            return Err(Error::Usage("AWS_REGION is not a region such as eu-west-1".into()));
        }
        s3 = s3.with_region(region);
    }
    if let Some(endpoint) = variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"])?
    {
        let url = Url::parse(&endpoint).ok().filter(|it| matches!(it.scheme(), "http" | "https"));
        let advice = "AWS_ENDPOINT_URL is not a URL such as https://s3.example.com:9000";
        let mut url = url.ok_or_else(|| Error::Usage(advice.into()))?;
        // A request's signature takes their place, and errors show the URL.
        let _ = (url.set_username(""), url.set_password(None));
        let is_plain = url.scheme() == "http";
        options = options.with_allow_http(is_plain).with_no_system_certificates(is_plain);
        s3 = s3.with_endpoint(url);
    }
    Ok(s3.with_client_options(options))
}

/// Only its owner may look into it.
fn create_folder(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|it| File::open(it)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_has_one_spelling_and_other_urls_are_no_folders() {
        let spelled = |text: &str| text.parse::<Location>().ok().map(|it| it.to_string());
        assert_eq!(spelled("S3://bucket/a/b/\r").unwrap(), "s3://bucket/a/b");
        assert_eq!(spelled("s3://bucket/").unwrap(), "s3://bucket");
        assert_eq!(spelled("/mnt//a:b/./c/").unwrap(), "/mnt/a:b/c");
        for bad in ["", "s3:/bucket", "s3://", "s3://id:secret@bucket", "nosuch://x", "filer:/x"] {
            assert_eq!(spelled(bad), None, "{bad}");
        }
    }

    #[test]
    fn no_client_is_made_without_both_static_keys() {
        for (id, secret) in [(None, None), (Some("id"), None), (Some(" "), Some("secret"))] {
            let variable = |name: &str| match name {
                "AWS_ACCESS_KEY_ID" => id.map(String::from),
                "AWS_SECRET_ACCESS_KEY" => secret.map(String::from),
                _ => None,
            };
            assert!(matches!(s3(variable, Duration::ZERO), Err(Error::Usage(_))));
        }
    }
}
