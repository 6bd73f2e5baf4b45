//! What a controller takes from a host. A host is not trusted, so all that it says has a bound, and
//! is checked here before anything keeps it, shows it or passes it on.

use baton_proto::Message;
use baton_proto::admin::{AdminMessage, CommandError, Done, HeldExport};
use baton_proto::limits::PAUSED_GUESTS_MAX;
use baton_proto::usage::{DiskWaits, Subject, Usage};

use super::latency::TIMES_MAX;

use crate::catalog::rows::DISKS_MAX;

/// More than the path of a Unix socket can have. It goes into the catalog.
const PATH_BYTES_MAX: usize = 256;
const COMPLAINT_CHARS_MAX: usize = 1024;
/// Far more than one host can have.
const EXPORTS_MAX: usize = 64 * 1024;
/// Of two certificates in PEM, many times over.
const PEM_BYTES_MAX: usize = 16 * 1024;

/// `None` for what no honest host says. A bad answer becomes a failure, which ends its call.
pub fn screen(message: Message) -> Option<AdminMessage> {
    let Message::Admin(said) = message else { return None };
    let fits = match said {
        AdminMessage::Done { tag, result } => {
            return Some(AdminMessage::Done { tag, result: screen_answer(result) });
        }
        AdminMessage::HostJoins { ref generations, .. } => generations.len() <= EXPORTS_MAX,
        AdminMessage::Holds(ref it) => it.chain.len().max(it.trusted.len()) <= PEM_BYTES_MAX,
        AdminMessage::PausedGuests(ref names) => {
            let is_valid = |it: &String| {
                let prefixes = [baton_proto::admin::SUPERSEDED, baton_proto::admin::ARRIVED_PAUSED];
                let name = prefixes.iter().find_map(|prefix| it.strip_prefix(prefix));
                baton_proto::is_valid_name(name.unwrap_or(it))
            };
            names.len() <= PAUSED_GUESTS_MAX && names.iter().all(is_valid)
        }
        // Those who keep these cut them short.
        AdminMessage::Latencies(_) | AdminMessage::Runs(_) => true,
        _ => false,
    };
    fits.then_some(said)
}

fn screen_answer(result: Result<Done, CommandError>) -> Result<Done, CommandError> {
    let done = result.map_err(|mut error| {
        if let CommandError::Failed(text) | CommandError::Refused(text) = &mut error {
            *text = text.chars().filter(|it| !it.is_control()).take(COMPLAINT_CHARS_MAX).collect();
        }
        error
    })?;
    let is_path = |path: &str| path.len() <= PATH_BYTES_MAX && !path.contains(char::is_control);
    let is_export = |it: &HeldExport| {
        is_path(&it.socket) && is_path(&it.attachment) && it.volumes.len() <= DISKS_MAX
    };
    let is_usage = |it: &Usage| {
        let is_named = match &it.subject {
            Subject::Volume { name, attachment } => is_path(name) && is_path(attachment),
            Subject::Vm(name) => is_path(name),
            Subject::Host | Subject::Node(_) => true,
        };
        is_named && it.times.reads.len().max(it.times.writes.len()) <= TIMES_MAX
    };
    let is_disk = |it: &DiskWaits| is_path(&it.volume) && it.shards.len() <= DISKS_MAX;
    let fits = match &done {
        Done::Ok | Done::Whereabouts(_) | Done::Reaches(_) => true,
        Done::Generations(all) => all.len() <= EXPORTS_MAX,
        Done::Exported { socket: path } | Done::Device { path } => is_path(path),
        Done::HeldExports(all) => all.len() <= EXPORTS_MAX && all.iter().all(is_export),
        Done::StrayDevices(all) => all.len() <= EXPORTS_MAX && all.iter().all(|it| is_path(&it.1)),
        Done::Usage(all) => all.len() <= EXPORTS_MAX && all.iter().all(is_usage),
        // A VM that returns to a host is exported there twice for a while.
        Done::Waits(all) => all.len() <= 2 * DISKS_MAX && all.iter().all(is_disk),
        _ => false,
    };
    if fits { Ok(done) } else { Err(CommandError::Failed("its answer is malformed".into())) }
}
