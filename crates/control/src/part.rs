//! How a part of the controller is declared.

/// Declares a struct with private fields, and its `new`. That takes what the part uses, in the order
/// given. What it `owns` begins as the default.
///
/// A part can be made only after all that it uses, so no two can use each other.
macro_rules! part {
    (
        pub struct $part:ident { $($used:ident: $Used:ty,)* }
        $(owns { $($owned:ident: $Owned:ty,)* })?
    ) => {
        pub struct $part {
            $($used: $Used,)*
            $($($owned: $Owned,)*)?
        }

        impl $part {
            #[allow(clippy::too_many_arguments, clippy::ptr_arg)]
            pub fn new($($used: &$Used),*) -> std::sync::Arc<Self> {
                std::sync::Arc::new(Self {
                    $($used: $used.clone(),)*
                    $($($owned: Default::default(),)*)?
                })
            }
        }
    };
}

pub(crate) use part;
