//! Encodes values.
//!
//! Invariant: an empty value is always the single byte [`EMPTY`], which is how a struct knows to leave a field out.

use serde::Serialize;
use serde::ser::{self, Serializer};

use crate::{BYTES, EMPTY, END, LIST, NUMBER, SOME, STRUCT, Tag, TaggedError, VARIANT};

type WriteResult = Result<(), TaggedError>;

/// Is told of each field and variant that is written.
type TagVisitor<'v> = &'v mut dyn FnMut(Tag<'static>);

pub(crate) struct TaggedWriter<'v> {
    bytes: Vec<u8>,
    visit: Option<TagVisitor<'v>>,
}

/// A list, a tuple or a struct that is being written.
pub(crate) struct OpenCompound<'w, 'v> {
    writer: &'w mut TaggedWriter<'v>,
    /// The struct or the variant that the fields belong to.
    tag: Tag<'static>,
    /// The position of the opening marker.
    start: usize,
    /// The position after the last member that must be kept. Any later members are the empty end of a tuple.
    kept: usize,
}

impl<'v> TaggedWriter<'v> {
    pub(crate) fn run<T: Serialize + ?Sized>(bytes: Vec<u8>, value: &T, visit: Option<TagVisitor<'v>>) -> Vec<u8> {
        let mut writer = Self { bytes, visit };
        value.serialize(&mut writer).expect("our own types always serialize");
        writer.bytes
    }

    fn unsigned(&mut self, number: u128) -> WriteResult {
        if number < NUMBER.into() {
            self.bytes.push(number as u8);
        } else {
            self.bytes.push(NUMBER);
            self.varint(number);
        }
        Ok(())
    }

    /// Writes 0, -1, 1, -2 and so on as 0, 1, 2, 3 and so on.
    fn signed(&mut self, number: i128) -> WriteResult {
        self.unsigned(((number << 1) ^ (number >> (i128::BITS - 1))).cast_unsigned())
    }

    /// Writes seven bits to a byte, the lowest first. Every byte but the last has its top bit set.
    fn varint(&mut self, mut number: u128) {
        while number >= 0x80 {
            self.bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.bytes.push(number as u8);
    }

    fn name(&mut self, name: &str) {
        assert!(name.len() < NUMBER.into(), "the name {name} is too long");
        self.bytes.push(name.len() as u8);
        self.bytes.extend_from_slice(name.as_bytes());
    }

    fn variant(&mut self, owner: &'static str, variant: &'static str) -> Tag<'static> {
        let tag = Tag::of(owner).variant(variant);
        self.bytes.push(VARIANT);
        self.name(variant);
        self.note(tag);
        tag
    }

    fn note(&mut self, tag: Tag<'static>) {
        if let Some(visit) = &mut self.visit {
            visit(tag);
        }
    }

    fn open(&mut self, marker: u8, tag: Tag<'static>) -> Result<OpenCompound<'_, 'v>, TaggedError> {
        let start = self.bytes.len();
        self.bytes.push(marker);
        Ok(OpenCompound { writer: self, tag, start, kept: start + 1 })
    }
}

impl OpenCompound<'_, '_> {
    /// Writes a member, and returns whether it is anything but empty.
    fn member<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<bool, TaggedError> {
        let start = self.writer.bytes.len();
        crate::with_room_on_stack(|| value.serialize(&mut *self.writer))?;
        Ok(self.writer.bytes[start] != EMPTY)
    }

    fn list_item<T: Serialize + ?Sized>(&mut self, value: &T) -> WriteResult {
        self.member(value)?;
        self.kept = self.writer.bytes.len();
        Ok(())
    }

    fn tuple_item<T: Serialize + ?Sized>(&mut self, value: &T) -> WriteResult {
        if self.member(value)? {
            self.kept = self.writer.bytes.len();
        }
        Ok(())
    }

    fn field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> WriteResult {
        self.writer.name(name);
        if self.member(value)? {
            self.kept = self.writer.bytes.len();
            self.writer.note(self.tag.field(name));
        }
        self.writer.bytes.truncate(self.kept);
        Ok(())
    }

    fn close(self) -> WriteResult {
        let bytes = &mut self.writer.bytes;
        bytes.truncate(self.kept);
        if self.kept == self.start + 1 {
            bytes[self.start] = EMPTY;
        } else {
            bytes.push(END);
        }
        Ok(())
    }
}

/// Implements the methods for some types of numbers, by widening them for `write`.
macro_rules! numbers {
    ($write:ident: $($method:ident $number:ty),*) => {$(
        fn $method(self, number: $number) -> WriteResult {
            self.$write(number.into())
        }
    )*};
}

impl<'w, 'v> Serializer for &'w mut TaggedWriter<'v> {
    type Ok = ();
    type Error = TaggedError;
    type SerializeSeq = OpenCompound<'w, 'v>;
    type SerializeTuple = OpenCompound<'w, 'v>;
    type SerializeTupleStruct = OpenCompound<'w, 'v>;
    type SerializeTupleVariant = OpenCompound<'w, 'v>;
    type SerializeMap = OpenCompound<'w, 'v>;
    type SerializeStruct = OpenCompound<'w, 'v>;
    type SerializeStructVariant = OpenCompound<'w, 'v>;

    numbers!(unsigned: serialize_u8 u8, serialize_u16 u16, serialize_u32 u32, serialize_u64 u64, serialize_u128 u128);
    numbers!(unsigned: serialize_bool bool, serialize_char char);
    numbers!(signed: serialize_i8 i8, serialize_i16 i16, serialize_i32 i32, serialize_i64 i64, serialize_i128 i128);
    numbers!(serialize_f64: serialize_f32 f32);

    fn serialize_f64(self, number: f64) -> WriteResult {
        self.unsigned(number.to_bits().into())
    }

    fn serialize_str(self, text: &str) -> WriteResult {
        self.serialize_bytes(text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> WriteResult {
        if bytes.is_empty() {
            return self.serialize_unit();
        }
        self.bytes.push(BYTES);
        self.varint(bytes.len() as u128);
        // The spare room is for closing markers and a checksum, which would otherwise double a large buffer.
        self.bytes.reserve(bytes.len() + 64);
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn serialize_none(self) -> WriteResult {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> WriteResult {
        self.bytes.push(SOME);
        value.serialize(self)
    }

    fn serialize_unit(self) -> WriteResult {
        self.bytes.push(EMPTY);
        Ok(())
    }

    fn serialize_unit_struct(self, _: &'static str) -> WriteResult {
        self.serialize_unit()
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, value: &T) -> WriteResult {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, owner: &'static str, _: u32, variant: &'static str) -> WriteResult {
        self.variant(owner, variant);
        self.serialize_unit()
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        owner: &'static str,
        _: u32,
        variant: &'static str,
        value: &T,
    ) -> WriteResult {
        self.variant(owner, variant);
        crate::with_room_on_stack(|| value.serialize(self))
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<OpenCompound<'w, 'v>, TaggedError> {
        self.open(LIST, Tag::of(""))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<OpenCompound<'w, 'v>, TaggedError> {
        self.serialize_seq(None)
    }

    fn serialize_tuple(self, _: usize) -> Result<OpenCompound<'w, 'v>, TaggedError> {
        self.serialize_seq(None)
    }

    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<OpenCompound<'w, 'v>, TaggedError> {
        self.serialize_seq(None)
    }

    fn serialize_tuple_variant(
        self,
        owner: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<OpenCompound<'w, 'v>, TaggedError> {
        let tag = self.variant(owner, variant);
        self.open(LIST, tag)
    }

    fn serialize_struct(self, owner: &'static str, _: usize) -> Result<OpenCompound<'w, 'v>, TaggedError> {
        self.open(STRUCT, Tag::of(owner))
    }

    fn serialize_struct_variant(
        self,
        owner: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<OpenCompound<'w, 'v>, TaggedError> {
        let tag = self.variant(owner, variant);
        self.open(STRUCT, tag)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements one of serde's traits for compounds, by passing the arguments of each `method` on to `write`.
macro_rules! compound {
    ($kind:ident: $($method:ident($($name:ident)?) => $write:ident),*) => {
        impl ser::$kind for OpenCompound<'_, '_> {
            type Ok = ();
            type Error = TaggedError;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> WriteResult {
                self.$write($($name,)? value)
            })*

            fn end(self) -> WriteResult {
                self.close()
            }
        }
    };
}

compound!(SerializeSeq: serialize_element() => list_item);
compound!(SerializeMap: serialize_key() => list_item, serialize_value() => list_item);
compound!(SerializeTuple: serialize_element() => tuple_item);
compound!(SerializeTupleStruct: serialize_field() => tuple_item);
compound!(SerializeTupleVariant: serialize_field() => tuple_item);
compound!(SerializeStruct: serialize_field(name) => field);
compound!(SerializeStructVariant: serialize_field(name) => field);
