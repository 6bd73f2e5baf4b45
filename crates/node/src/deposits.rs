//! The [deposits](baton_proto::deposit) that a node keeps for the controllers, a file to each slot.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use baton_proto::admin::{CommandError, Done};
use baton_proto::deposit::{Deposit, DepositCommand, Receipt, SignedDeposit};

use crate::drives::ballast;

pub struct Deposits {
    data: PathBuf,
    folder: PathBuf,
    /// Once the files have been read.
    receipts: Option<BTreeMap<u16, Receipt>>,
}

impl Deposits {
    pub fn new(data: &Path) -> Self {
        Self { data: data.into(), folder: data.join("deposits"), receipts: None }
    }

    /// It waits for the disk.
    pub fn obey(&mut self, command: DepositCommand) -> Result<Done, CommandError> {
        match command {
            DepositCommand::List => Ok(Done::Receipts(self.receipts().clone())),
            DepositCommand::Show { slot } => Ok(Done::Deposit(self.show(slot))),
            DepositCommand::Save(signed) => self.save(&signed).map(Done::Saved).map_err(|error| {
                CommandError::Failed(format!("it can't save its schedules and standbys: {error}"))
            }),
        }
    }

    fn receipts(&mut self) -> &mut BTreeMap<u16, Receipt> {
        let receipt =
            |slot| read(&self.folder, slot).map(|it| (slot, Receipt::new(&it.deposit, &it.chain)));
        self.receipts.get_or_insert_with(|| (0..=Deposit::SEAL).filter_map(receipt).collect())
    }

    fn show(&mut self, slot: u16) -> Option<Box<SignedDeposit>> {
        let held = read(&self.folder, slot);
        if held.is_none() {
            self.receipts().remove(&slot);
        }
        held
    }

    fn save(&mut self, signed: &SignedDeposit) -> io::Result<bool> {
        let new = &signed.deposit;
        let held = read(&self.folder, new.slot).map(|it| it.deposit);
        if held.is_some_and(|held| held.version >= new.version && held != *new) {
            return Ok(false);
        }
        ballast::save_summed(&self.data, &self.folder.join(new.slot.to_string()), signed)?;
        self.receipts().insert(new.slot, Receipt::new(new, &signed.chain));
        Ok(true)
    }
}

/// A file that is damaged or unreadable counts as none, and so is sent again.
fn read(folder: &Path, slot: u16) -> Option<Box<SignedDeposit>> {
    ballast::read_summed(&folder.join(slot.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signed(version: u64, row: &str) -> SignedDeposit {
        let deposit = Deposit { slot: 7, version, rows: [("key".into(), row.into())].into() };
        SignedDeposit { deposit, ..SignedDeposit::default() }
    }

    #[test]
    fn deposits_are_saved_though_another_program_keeps_the_file_system_full() {
        let data = tempfile::tempdir().unwrap();
        let run = |program, options: &[&str]| {
            let status =
                std::process::Command::new(program).args(options).arg(data.path()).status();
            assert!(status.unwrap().success());
        };
        run("mount", &["-t", "tmpfs", "-o", "size=4M", "baton"]);
        ballast::keep(data.path());
        let mut deposits = Deposits::new(data.path());
        let saved = (1..50).try_for_each(|version| {
            std::fs::write(data.path().join(format!("filler-{version}")), vec![1; 4 << 20])
                .unwrap_err();
            deposits.save(&signed(version, "a")).map(drop)
        });
        let shown = deposits.show(7);
        run("umount", &["--lazy"]);
        saved.unwrap();
        assert_eq!(shown, Some(signed(49, "a").into()));
    }

    #[test]
    fn a_deposit_outlasts_a_restart_and_yields_only_to_a_later_one_or_to_damage() {
        let data = tempfile::tempdir().unwrap();
        assert!(Deposits::new(data.path()).save(&signed(2, "a")).unwrap());
        let mut restarted = Deposits::new(data.path());
        assert_eq!(restarted.receipts()[&7].version, 2);
        let offers = [signed(1, "b"), signed(2, "b"), signed(2, "a"), signed(3, "c")];
        assert_eq!(offers.map(|it| restarted.save(&it).unwrap()), [false, false, true, true]);
        assert_eq!(restarted.show(7), Some(signed(3, "c").into()));

        std::fs::write(data.path().join("deposits/7"), "damaged").unwrap();
        assert_eq!(restarted.show(7), None);
        assert!(restarted.receipts().is_empty());
    }
}
