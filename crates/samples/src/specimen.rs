//! Makes a value of any type that serde can read, and spells it out with its fields' names.
//!
//! Every option is present, every collection has one item, and every number differs from the one
//! before. So two fields of one type can't change places unseen.

use std::any::type_name;
use std::fmt::{Display, Write};

use roaring::{RoaringBitmap, RoaringTreemap};
use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

/// An enum that a specimen holds.
pub struct Fork {
    pub kind: &'static str,
    pub variants: usize,
}

#[derive(Default)]
pub struct Specimen {
    pub text: String,
    /// In the order met.
    pub forks: Vec<Fork>,
    /// The variant to take at each fork. Past its end, the first is taken.
    route: Vec<usize>,
    count: u8,
}

pub fn make<T: DeserializeOwned>(route: &[usize]) -> Result<(T, Specimen), Error> {
    let mut specimen = Specimen { route: route.into(), ..Specimen::default() };
    Ok((T::deserialize(&mut specimen)?, specimen))
}

impl Specimen {
    /// From 1 to 100, which fits every type of number.
    fn next(&mut self) -> u8 {
        self.count = self.count % 100 + 1;
        self.count
    }

    fn say(&mut self, text: impl Display) {
        write!(self.text, "{text}").expect("a string takes anything");
    }

    fn items<'de, V: Visitor<'de>>(
        &mut self,
        names: &'static [&'static str],
        count: usize,
        [open, close]: [char; 2],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.say(open);
        let value = visitor.visit_seq(Items { specimen: self, names: names.iter(), left: count });
        self.text.truncate(self.text.trim_end().len());
        self.say(close);
        value
    }
}

macro_rules! numbers {
    ($($method:ident, $visit:ident, $kind:ident, $offset:literal;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let number = self.next() as $kind + $offset;
            self.say(format_args!("{number}{}", stringify!($kind)));
            visitor.$visit(number)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Specimen {
    type Error = Error;

    // The wider ones are too large for one byte.
    numbers! {
        deserialize_u8, visit_u8, u8, 0;
        deserialize_u16, visit_u16, u16, 200;
        deserialize_u32, visit_u32, u32, 300;
        deserialize_u64, visit_u64, u64, 400;
        deserialize_u128, visit_u128, u128, 500;
        deserialize_i8, visit_i8, i8, 0;
        deserialize_i16, visit_i16, i16, 200;
        deserialize_i32, visit_i32, i32, 300;
        deserialize_i64, visit_i64, i64, 400;
        deserialize_f32, visit_f32, f32, 0.5;
        deserialize_f64, visit_f64, f64, 0.5;
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} has no fixed layout", type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = self.next().is_multiple_of(2);
        self.say(value);
        visitor.visit_bool(value)
    }

    /// It is a name, and a number in hexadecimal too.
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let text = format!("a{}", self.next());
        self.say(format_args!("{text:?}"));
        visitor.visit_string(text)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let (number, kind, mut bytes) = (self.next(), type_name::<V::Value>(), Vec::new());
        let (name, written) = if kind == type_name::<RoaringBitmap>() {
            ("bitmap", RoaringBitmap::from([number.into()]).serialize_into(&mut bytes))
        } else if kind == type_name::<RoaringTreemap>() {
            ("treemap", RoaringTreemap::from([number.into()]).serialize_into(&mut bytes))
        } else {
            ("bytes", std::io::Write::write_all(&mut bytes, &[number]))
        };
        written.map_err(de::Error::custom)?;
        self.say(format_args!("{name}[{number}]"));
        visitor.visit_bytes(&bytes)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.say('?');
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.say(format_args!("{name}#"));
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(&[], 1, ['[', ']'], visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.items(&[], count, ['(', ')'], visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.say("map ");
        visitor.visit_map(Items { specimen: self, names: [].iter(), left: 2 })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.items(fields, fields.len(), ['{', '}'], visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.route.get(self.forks.len()).copied().unwrap_or(0);
        self.forks.push(Fork { kind: type_name::<V::Value>(), variants: variants.len() });
        self.say(variants.get(index).unwrap_or(&"(a variant that is gone)"));
        visitor.visit_enum(Variant { specimen: self, index })
    }
}

struct Items<'a> {
    specimen: &'a mut Specimen,
    names: std::slice::Iter<'static, &'static str>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        let (start, specimen) = (self.specimen.text.len(), &mut *self.specimen);
        self.left = left;
        self.names.next().into_iter().for_each(|name| specimen.say(format_args!("{name}:")));
        let named = specimen.text.len();
        let item = seed.deserialize(&mut *specimen)?;
        // A field of a later version takes no bytes, and is left out.
        if specimen.text.len() == named {
            specimen.text.truncate(start)
        } else {
            specimen.say(' ')
        }
        Ok(Some(item))
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.left = 0;
        seed.deserialize(&mut *self.specimen)
    }
}

struct Variant<'a> {
    specimen: &'a mut Specimen,
    index: usize,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize((self.index as u64).into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.specimen.say('.');
        seed.deserialize(self.specimen)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.specimen.items(&[], count, ['(', ')'], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.specimen.items(fields, fields.len(), ['{', '}'], visitor)
    }
}
