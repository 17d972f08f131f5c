//! Reading a file's rows on all cores, in order.

use std::fs::File;
use std::io::Empty;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::thread;

use anyhow::Context;

use super::Records;

/// How many chunks may be read before they are taken.
pub const CHUNKS_AHEAD: usize = 512;
/// More would take cores from a node on the same machine, and no cluster takes rows faster than these read them.
const MOST_THREADS: usize = 6;

/// What `read` makes of each [chunk](Records::take_chunk) of the remaining rows, and how many bytes into the file that ends.
pub fn read_ahead<T: Send + 'static>(
    mut records: Records<File>,
    read: impl Fn(Records<Empty>) -> anyhow::Result<T> + Send + Sync + 'static,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<(T, u64)>>> {
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    let (read, (promise, promised)) = (Arc::new(read), sync_channel(CHUNKS_AHEAD));
    thread::Builder::new().name("read ahead".into()).spawn(move || {
        while let Some(chunk) = records.take_chunk().transpose() {
            let (read, bytes_read, (tell, told)) = (Arc::clone(&read), records.bytes_read(), sync_channel(1));
            pool.spawn_fifo(move || _ = tell.send(chunk.and_then(&*read).map(|made| (made, bytes_read))));
            if promise.send(told).is_err() {
                return;
            }
        }
    })?;
    Ok(promised.into_iter().map(|told| told.recv().context("a thread that reads the file has panicked")?))
}
