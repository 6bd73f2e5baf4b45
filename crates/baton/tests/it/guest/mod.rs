//! A real Linux guest, for tests that put a hypervisor on top of Baton.

mod console;
mod image;
mod qemu;

pub use console::Console;
pub use image::{Guest, KERNEL_ARGUMENTS, SHARED_MEMORY_KIB, VM, kernel_folder};
pub use qemu::Qemu;
