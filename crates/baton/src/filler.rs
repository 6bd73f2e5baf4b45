//! New volumes that a restore or an import fills. Nothing else can attach or snapshot them meanwhile.

use baton_api::{Client, Code, Meant, NewSnapshot, NewVolume, Versions, Volume, VolumeChange};
use baton_proto::Version;
use baton_proto::limits::{BLOCK_BYTES, SECTOR_BYTES};

use crate::image::unique;

type Result<T> = std::result::Result<T, baton_api::Error>;

/// One run of such a command.
pub struct Filler<'a> {
    api: &'a Client,
    name: String,
    /// Controllers of release 0.3.0 take no mark.
    marks: bool,
    /// What a size must be a multiple of.
    size_step: u64,
}

impl<'a> Filler<'a> {
    pub async fn new(api: &'a Client, command: &str) -> Result<Self> {
        let name = unique(&format!("unfinished-{command}"));
        assert!(baton_api::is_filler(&name), "the controllers know {name} for what it is");
        let Versions { cluster, groups } = api.versions().await?;
        let size_step =
            if cluster >= Version::SECTOR_SIZES.0 { SECTOR_BYTES } else { BLOCK_BYTES as u64 };
        let controllers = groups.iter().filter(|it| !it.controllers.is_empty());
        let mut builds = controllers.filter_map(|it| it.build.as_ref());
        Ok(Self {
            api,
            name,
            size_step,
            marks: builds.all(|it| it.newest >= Version::RESTORED_VOLUMES.0),
        })
    }

    /// What its attachment must be called.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// That of the smallest volume which holds so many bytes.
    pub fn size_for(&self, bytes: u64) -> u64 {
        bytes.next_multiple_of(self.size_step)
    }

    pub async fn grow(&self, volume: &Volume, bytes: u64) -> Result<()> {
        let change = VolumeChange { size_bytes: Some(bytes), ..VolumeChange::default() };
        self.api.meaning(Meant::id(volume.id)).change_volume(&volume.name, &change).await.map(drop)
    }

    /// Fails if the volume exists, unless this run has made it.
    pub async fn create(&self, name: &str, bytes: u64, beside: Option<&str>) -> Result<Volume> {
        let new = |unfinished| NewVolume {
            name: name.into(),
            size_bytes: Some(bytes),
            from: None,
            creator: Some(self.name.clone()),
            unfinished,
            beside: beside.map(Into::into),
        };
        self.marking(async |marks| self.api.create(&new(marks)).await).await
    }

    pub async fn take_snapshot(&self, name: &str, volume: &Volume) -> Result<()> {
        let new = |marks: bool| NewSnapshot {
            name: name.into(),
            volumes: vec![volume.name.clone()],
            creator: marks.then(|| self.name.clone()),
            apart: false,
        };
        self.marking(async |marks| self.api.take(&new(marks)).await).await.map(drop)
    }

    /// Gives a volume that is whole its settings, and with them clears its mark.
    pub async fn finish(&self, volume: &Volume, settings: VolumeChange) -> Result<()> {
        let can_follow = has_marks(self.api).await?;
        let follows = settings.follows.filter(|_| can_follow);
        let change = VolumeChange { follows, ..settings };
        let finish = async |finished| {
            let change = VolumeChange { finished, ..change.clone() };
            if change != VolumeChange::default() {
                self.api.meaning(Meant::id(volume.id)).change_volume(&volume.name, &change).await?;
            }
            Ok(finished)
        };
        if !self.marking(finish).await? && volume.unfinished && self.marks {
            let name = baton_api::finish_snapshot(&self.name, volume.id);
            self.take_snapshot(&name, volume).await?;
            eprintln!(
                "warning: a controller has been rolled back. The snapshot {name} shows that {} is \
                 whole, and goes by itself at the upgrade",
                volume.name
            );
        }
        Ok(())
    }

    /// Makes a call with its mark, or else without, since the controller may have been rolled back.
    async fn marking<T>(&self, call: impl AsyncFn(bool) -> Result<T>) -> Result<T> {
        match call(self.marks).await {
            Err(error) if self.marks && error.code() == Some(Code::Malformed) => call(false).await,
            answer => answer,
        }
    }
}

/// The creator of an unfinished volume that this VM is to attach, and to fill by a mirror.
pub async fn creator_for_vm(
    api: &Client,
    vm: &str,
) -> std::result::Result<String, crate::error::Error> {
    if has_marks(api).await? {
        Ok(vm.into())
    } else if Filler::new(api, "import").await?.marks {
        Ok(baton_api::filler_for_vm(vm))
    } else {
        let why =
            "a controller is too old to keep a half-copied disk out of backups: upgrade each first";
        Err(crate::error::Error::Conflict(why.into()))
    }
}

/// Whether the cluster's volumes can say what backup they follow.
pub async fn has_marks(api: &Client) -> Result<bool> {
    Ok(api.versions().await?.cluster >= Version::RESTORED_VOLUMES.0)
}
