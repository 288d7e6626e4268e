//! The failures whose remedy depends on the front.

use serde::Serialize;

/// Why work was not done. Its words give only the fact: the commands and the console each add the next step.
///
/// It travels in an [`anyhow::Error`]. Any other error, such as a full disk or a bad setting, says itself what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Refusal {
    #[error("another parmix command is at work in this folder")]
    Busy,
    #[error("there is no {file} here")]
    NotProposed { file: &'static str },
}

impl Refusal {
    /// The refusal in an error, whatever context was added to it.
    pub fn of(error: &anyhow::Error) -> Option<&Self> {
        error.downcast_ref()
    }
}
