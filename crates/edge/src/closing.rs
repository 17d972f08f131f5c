//! The signal that the edge is about to stop.

use tokio::sync::watch;

/// Clones share the signal.
#[derive(Clone, Debug, Default)]
pub struct Closing(watch::Sender<bool>);

impl Closing {
    pub fn announce(&self) {
        self.0.send_replace(true);
    }

    pub fn is_announced(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn announced(&self) {
        _ = self.0.subscribe().wait_for(|&is_announced| is_announced).await;
    }
}
