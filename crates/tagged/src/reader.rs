//! Decodes values.
//!
//! Invariant: no input makes it panic, overflow the stack, or allocate more than in proportion to the input.

use serde::de::value::StrDeserializer;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use crate::{BYTES, EMPTY, END, LIST, NUMBER, SOME, STRUCT, Tag, TaggedError, UnknownFields, VARIANT};

type ReadResult<T> = Result<T, TaggedError>;

pub(crate) struct TaggedReader<'de> {
    rest: &'de [u8],
    unknown_fields: UnknownFields,
}

/// The items of a list, a map or a tuple.
struct ListReader<'r, 'de> {
    reader: &'r mut TaggedReader<'de>,
    has_ended: bool,
    /// Whether empty values follow the last item, as they do in a tuple.
    is_padded: bool,
}

/// The fields that were written, and then an empty value for each of the others.
struct StructReader<'r, 'de> {
    reader: &'r mut TaggedReader<'de>,
    tag: Tag<'static>,
    fields: &'static [&'static str],
    /// A bit for each of `fields` that has been given out.
    given: u128,
    /// Where the search for the next field begins. Fields are nearly always written in the order of `fields`.
    expected: usize,
    has_ended: bool,
}

/// The value of a variant whose name has been read.
struct VariantReader<'r, 'de> {
    reader: &'r mut TaggedReader<'de>,
    tag: Tag<'static>,
}

impl<'de> TaggedReader<'de> {
    pub(crate) fn run<T: DeserializeOwned>(bytes: &'de [u8], unknown_fields: UnknownFields) -> ReadResult<T> {
        let mut reader = Self { rest: bytes, unknown_fields };
        let value = T::deserialize(&mut reader)?;
        if reader.rest.is_empty() { Ok(value) } else { Err(malformed("the end of the input")) }
    }

    /// A reader of one empty value.
    fn empty() -> Self {
        Self { rest: &[EMPTY], unknown_fields: UnknownFields::Refuse }
    }

    fn byte(&mut self) -> ReadResult<u8> {
        self.rest.split_off_first().copied().ok_or_else(|| malformed("more input"))
    }

    fn take(&mut self, length: usize) -> ReadResult<&'de [u8]> {
        self.rest.split_off(..length).ok_or_else(|| malformed("more input"))
    }

    /// Reads the marker that begins a value, and returns whether it was `marker` as opposed to [`EMPTY`].
    fn opens_with(&mut self, marker: u8) -> ReadResult<bool> {
        match self.byte()? {
            EMPTY => Ok(false),
            found if found == marker => Ok(true),
            _ => Err(malformed("another kind of value")),
        }
    }

    /// Reads [`END`] if it is next, and returns whether it was.
    fn ends(&mut self) -> bool {
        self.rest.strip_prefix(&[END]).map(|rest| self.rest = rest).is_some()
    }

    fn unsigned<T: TryFrom<u128>>(&mut self) -> ReadResult<T> {
        match self.byte()? {
            small @ ..NUMBER => narrow(u128::from(small)),
            NUMBER => narrow(self.varint()?),
            _ => Err(malformed("a number")),
        }
    }

    fn signed<T: TryFrom<i128>>(&mut self) -> ReadResult<T> {
        let folded: u128 = self.unsigned()?;
        narrow((folded >> 1).cast_signed() ^ -(folded & 1).cast_signed())
    }

    fn varint(&mut self) -> ReadResult<u128> {
        let mut number = 0;
        for shift in (0..u128::BITS).step_by(7) {
            let byte = self.byte()?;
            number |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(malformed("a shorter number"))
    }

    fn bytes(&mut self) -> ReadResult<&'de [u8]> {
        let length = if self.opens_with(BYTES)? { narrow(self.varint()?)? } else { 0 };
        self.take(length)
    }

    fn name(&mut self) -> ReadResult<&'de [u8]> {
        let length = self.byte()?;
        self.take(length.into())
    }

    /// Passes over one value of any type.
    fn skip(&mut self) -> ReadResult<()> {
        // The markers of the lists and structs that have begun and have yet to end, innermost last.
        let mut open = Vec::new();
        loop {
            let marker = self.byte()?;
            match marker {
                ..NUMBER => {}
                NUMBER => _ = self.varint()?,
                BYTES => _ = self.varint().and_then(narrow).and_then(|length| self.take(length))?,
                LIST | STRUCT => open.push(marker),
                SOME => continue,
                VARIANT => {
                    self.name()?;
                    continue;
                }
                END => return Err(malformed("a value")),
            }
            while !open.is_empty() && self.ends() {
                open.pop();
            }
            match open.last() {
                None => return Ok(()),
                Some(&STRUCT) => _ = self.name()?,
                Some(_) => {}
            }
        }
    }

    /// Has `visit` read a list, and fails if it leaves any items.
    fn list<T>(
        &mut self,
        is_padded: bool,
        visit: impl FnOnce(&mut ListReader<'_, 'de>) -> ReadResult<T>,
    ) -> ReadResult<T> {
        let has_ended = !self.opens_with(LIST)?;
        let mut list = ListReader { reader: self, has_ended, is_padded };
        let value = visit(&mut list)?;
        if list.has_ended || self.ends() { Ok(value) } else { Err(malformed("the end of a tuple")) }
    }

    fn fields(&mut self, tag: Tag<'static>, fields: &'static [&'static str]) -> ReadResult<StructReader<'_, 'de>> {
        assert!(fields.len() < u128::BITS as usize, "{tag} has too many fields");
        let has_ended = !self.opens_with(STRUCT)?;
        Ok(StructReader { reader: self, tag, fields, given: 0, expected: 0, has_ended })
    }

    fn variant(
        &mut self,
        owner: &'static str,
        variants: &'static [&'static str],
    ) -> ReadResult<VariantReader<'_, 'de>> {
        if !self.opens_with(VARIANT)? {
            return Err(malformed(&format!("a variant of {owner}")));
        }
        let name = self.name()?;
        match variants.iter().find(|variant| variant.as_bytes() == name) {
            Some(variant) => Ok(VariantReader { reader: self, tag: Tag::of(owner).variant(variant) }),
            None => Err(TaggedError::Unknown(Tag::of(owner).variant(&String::from_utf8_lossy(name)).to_string())),
        }
    }
}

/// Implements the methods for some types of integers, by narrowing what `read` returns.
macro_rules! integers {
    ($read:ident: $($method:ident $visit:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
            visitor.$visit(self.$read()?)
        }
    )*};
}

/// Implements each `method` by calling the `other`.
macro_rules! same_as {
    ($($method:ident $other:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
            self.$other(visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut TaggedReader<'de> {
    type Error = TaggedError;

    integers!(unsigned: deserialize_u8 visit_u8, deserialize_u16 visit_u16, deserialize_u32 visit_u32);
    integers!(unsigned: deserialize_u64 visit_u64, deserialize_u128 visit_u128);
    integers!(signed: deserialize_i8 visit_i8, deserialize_i16 visit_i16, deserialize_i32 visit_i32);
    integers!(signed: deserialize_i64 visit_i64, deserialize_i128 visit_i128);
    same_as!(deserialize_f32 deserialize_f64, deserialize_string deserialize_str);
    same_as!(deserialize_byte_buf deserialize_bytes, deserialize_identifier deserialize_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> ReadResult<V::Value> {
        Err(TaggedError::Malformed("a type that is flattened or untagged cannot be read".into()))
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        self.skip()?;
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        visitor.visit_bool(self.opens_with(1)?)
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        visitor.visit_char(narrow(self.unsigned::<u32>()?)?)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        visitor.visit_f64(f64::from_bits(self.unsigned()?))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        visitor.visit_borrowed_str(str::from_utf8(self.bytes()?).map_err(|_| malformed("UTF-8"))?)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        visitor.visit_borrowed_bytes(self.bytes()?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        if self.opens_with(SOME)? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        self.opens_with(EMPTY)?;
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> ReadResult<V::Value> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> ReadResult<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        self.list(false, |list| visitor.visit_seq(list))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> ReadResult<V::Value> {
        self.list(false, |list| visitor.visit_map(list))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> ReadResult<V::Value> {
        self.list(true, |list| visitor.visit_seq(list))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> ReadResult<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        owner: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> ReadResult<V::Value> {
        visitor.visit_map(self.fields(Tag::of(owner), fields)?)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        owner: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> ReadResult<V::Value> {
        let variant = self.variant(owner, variants)?;
        crate::with_room_on_stack(|| visitor.visit_enum(variant))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for ListReader<'_, 'de> {
    type Error = TaggedError;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> ReadResult<Option<T::Value>> {
        self.has_ended = self.has_ended || self.reader.ends();
        if self.has_ended && !self.is_padded {
            return Ok(None);
        }
        let mut empty = TaggedReader::empty();
        seed.deserialize(if self.has_ended { &mut empty } else { &mut *self.reader }).map(Some)
    }
}

impl<'de> MapAccess<'de> for ListReader<'_, 'de> {
    type Error = TaggedError;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> ReadResult<Option<K::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> ReadResult<V::Value> {
        seed.deserialize(&mut *self.reader)
    }
}

impl StructReader<'_, '_> {
    /// The next field to give out, or `None` once all have been.
    fn next_field(&mut self) -> ReadResult<Option<&'static str>> {
        let position = match self.next_written()? {
            Some(position) => position,
            None => self.given.trailing_ones() as usize,
        };
        self.given |= 1 << position;
        Ok(self.fields.get(position).copied())
    }

    /// The position in `fields` of the next field that was written and is known.
    fn next_written(&mut self) -> ReadResult<Option<usize>> {
        while !self.has_ended && !self.reader.ends() {
            let name = self.reader.name()?;
            let mut positions = (self.expected..self.fields.len()).chain(0..self.expected);
            if let Some(position) = positions.find(|&position| self.fields[position].as_bytes() == name) {
                self.expected = position + 1;
                return Ok(Some(position));
            }
            if self.reader.unknown_fields == UnknownFields::Refuse {
                return Err(TaggedError::Unknown(self.tag.field(&String::from_utf8_lossy(name)).to_string()));
            }
            self.reader.skip()?;
        }
        self.has_ended = true;
        Ok(None)
    }
}

impl<'de> MapAccess<'de> for StructReader<'_, 'de> {
    type Error = TaggedError;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> ReadResult<Option<K::Value>> {
        self.next_field()?.map(|field| seed.deserialize(StrDeserializer::new(field))).transpose()
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> ReadResult<V::Value> {
        let mut empty = TaggedReader::empty();
        seed.deserialize(if self.has_ended { &mut empty } else { &mut *self.reader })
    }
}

impl<'de> EnumAccess<'de> for VariantReader<'_, 'de> {
    type Error = TaggedError;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> ReadResult<(V::Value, Self)> {
        Ok((seed.deserialize(StrDeserializer::new(self.tag.variant.unwrap_or_default()))?, self))
    }
}

impl<'de> VariantAccess<'de> for VariantReader<'_, 'de> {
    type Error = TaggedError;

    /// A later release may have given the variant fields, so it is read as a struct that has none.
    fn unit_variant(self) -> ReadResult<()> {
        self.reader.fields(self.tag, &[])?.next_written().map(drop)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> ReadResult<T::Value> {
        seed.deserialize(self.reader)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> ReadResult<V::Value> {
        self.reader.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> ReadResult<V::Value> {
        visitor.visit_map(self.reader.fields(self.tag, fields)?)
    }
}

fn narrow<Wide, Narrow: TryFrom<Wide>>(number: Wide) -> ReadResult<Narrow> {
    number.try_into().map_err(|_| malformed("a smaller number"))
}

#[cold]
fn malformed(expected: &str) -> TaggedError {
    TaggedError::Malformed(format!("expected {expected}"))
}
