//! One frame from any connection.

use baton_proto::Message;

use crate::trio::{Trio, encoded};

pub fn run(frame: &[u8]) {
    if let Ok(message) = Message::decode(frame) {
        let again = encoded(&message);
        assert_eq!(again.len(), message.encoded_len());
        assert_eq!(Message::decode(&again).ok(), Some(message));
    }
}

pub fn samples() -> Vec<Vec<u8>> {
    Trio::after_a_long_life().overheard.iter().map(|(_, _, message)| encoded(message)).collect()
}
