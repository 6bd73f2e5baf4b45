//! The story of a run, line by line, for whoever asks for it.

use std::fmt;
use std::rc::Rc;

use baton_proto::Time;

type Reader = Rc<dyn Fn(fmt::Arguments)>;

#[derive(Clone, Default)]
pub struct Trace(Option<Reader>);

impl Trace {
    pub fn to(reader: impl Fn(fmt::Arguments) + 'static) -> Self {
        Self(Some(Rc::new(reader)))
    }

    pub fn note(&self, now: Time, what: fmt::Arguments) {
        if let Some(reader) = &self.0 {
            reader(format_args!("{:3}.{:06} {what}", now.0 / 1_000_000, now.0 % 1_000_000));
        }
    }
}
