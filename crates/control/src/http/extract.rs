//! Extractors whose refusals have the API's own shape.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::header::USER_AGENT;
use axum::http::request::Parts;
use baton_api::{CopyFilter, Paging};
use baton_proto::is_volume_label;
use serde::de::DeserializeOwned;

use crate::failure::{Failure, check_name};
use crate::intent::{Caller, Intent};

/// A JSON body, whatever its `Content-Type` says.
pub struct Body<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self, Failure> {
        let bytes = Bytes::from_request(request, state).await.map_err(malformed)?;
        serde_json::from_slice(&bytes).map(Body).map_err(malformed)
    }
}

/// Likewise, where no body at all asks for the defaults.
pub struct Options<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Default> FromRequest<S> for Options<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self, Failure> {
        let bytes = Bytes::from_request(request, state).await.map_err(malformed)?;
        let given = if bytes.is_empty() { Ok(None) } else { serde_json::from_slice(&bytes) };
        Ok(Self(given.map_err(malformed)?.unwrap_or_default()))
    }
}

/// The names in the path.
pub struct Names<const N: usize>(pub [String; N]);

impl<S: Send + Sync, const N: usize> FromRequestParts<S> for Names<N> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let Path(names) =
            Path::<Vec<String>>::from_request_parts(parts, state).await.map_err(malformed)?;
        names.iter().try_for_each(|name| check_name(name))?;
        Ok(Self(names.try_into().expect("the route has this many names")))
    }
}

/// The one name in the path, which may be that of a volume that is deleted but held.
pub struct AnyName(pub String);

impl<S: Send + Sync> FromRequestParts<S> for AnyName {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let Path(label) =
            Path::<String>::from_request_parts(parts, state).await.map_err(malformed)?;
        if !is_volume_label(&label) {
            check_name(&label)?;
        }
        Ok(Self(label))
    }
}

pub struct Paged(pub Paging);

impl<S: Send + Sync> FromRequestParts<S> for Paged {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        Query::try_from_uri(&parts.uri).map(|Query(paging)| Self(paging)).map_err(malformed)
    }
}

pub struct Filtered<T = CopyFilter>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Filtered<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        Query::try_from_uri(&parts.uri).map(|Query(filter)| Self(filter)).map_err(malformed)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Intent {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        let Query(named) = Query::try_from_uri(&parts.uri).map_err(malformed)?;
        let caller: Caller = parts.extensions.remove().expect("the gate adds it to each change");
        let is_forced = parts.headers.get(baton_api::FORCE_HEADER).is_some_and(|it| it == "true");
        let this = Self::new(named, caller).with_force(is_forced);
        Ok(this.with_user_agent(parts.headers.contains_key(USER_AGENT)))
    }
}

pub fn malformed(why: impl ToString) -> Failure {
    Failure::Malformed(why.to_string())
}
