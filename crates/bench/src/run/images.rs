//! Making and deleting the [images](crate::image) of the classes that are cloned.

use baton_api::Origin;

use super::Run;
use super::fleet::Vm;
use crate::Error;
use crate::protocol::Order;

impl Run {
    /// Each class has one snapshot of all its images, which are deleted with it.
    pub async fn create_images(&self) -> Result<(), Error> {
        let api = &self.stage.api;
        for vm in self.first_clones() {
            let (name, volumes) = self.images_of(vm);
            for (volume, size) in volumes.iter().zip(self.workload.vms[vm.class].volumes()) {
                self.call("creating an image", api.create_volume(volume, size)).await?;
            }
            let attach = api.attach(&name, &self.stage.hosts[vm.host.get()], &volumes);
            let exports = self.call("attaching the images", attach).await?.exports;
            let exports = volumes.iter().filter_map(|it| exports.get(it).cloned()).collect();
            self.workers.all()[vm.worker].order(Order::Images { class: vm.class, exports }).await?;
            self.call("snapshotting the images", api.take_snapshot(&name, &volumes)).await?;
            self.call("detaching the images", api.detach(&name)).await?;
        }
        Ok(())
    }

    pub async fn delete_images(&self) -> Result<(), Error> {
        let api = &self.stage.api;
        for (name, volumes) in self.first_clones().map(|vm| self.images_of(vm)) {
            self.call("detaching the images", api.detach(&name)).await?;
            self.call("deleting the images' snapshot", api.delete_snapshot(&name)).await?;
            for volume in volumes {
                self.call("deleting an image", api.delete_volume(&volume)).await?;
            }
        }
        Ok(())
    }

    /// What this disk is cloned from, if it is.
    pub fn origin(&self, vm: &Vm, disk: usize) -> Option<Origin> {
        let (snapshot, mut volumes) =
            self.workload.vms[vm.class].cloned.then(|| self.images_of(vm))?;
        Some(Origin { snapshot, volume: volumes.swap_remove(disk) })
    }

    fn first_clones(&self) -> impl Iterator<Item = &Vm> {
        let firsts = self.fleet.vms.chunk_by(|a, b| a.class == b.class).map(|it| &it[0]);
        firsts.filter(|vm| self.workload.vms[vm.class].cloned)
    }

    /// The names of its class's snapshot, and of the volumes in that.
    fn images_of(&self, vm: &Vm) -> (String, Vec<String>) {
        let name = format!("{}image{}", self.fleet.prefix, vm.class);
        let volumes = (0..vm.volumes.len()).map(|disk| format!("{name}-d{disk}")).collect();
        (name, volumes)
    }
}
