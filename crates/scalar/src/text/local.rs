//! Values as text, read and written as a session does that has a time zone or a date order of its own.

use deltaflow_model::{DateOrder, Element, Locale, Result, Type, ValueRef};

use super::datetime;
use crate::zones::Zone;
use crate::{SessionZone, array};

/// The part of a [`Locale`] that concerns times, ready for use. The default is UTC with the month first.
#[derive(Clone, Debug, Default)]
pub struct LocalTime {
    /// `None` stands for UTC.
    pub(crate) zone: Option<SessionZone>,
    pub(crate) date_order: Option<DateOrder>,
}

impl LocalTime {
    /// Looks up the zone of `locale`.
    pub fn of(locale: &Locale) -> Self {
        let look_up = |name| SessionZone::parse(name).expect("it was checked when it was set, and no zone is removed");
        Self { zone: locale.zone.as_deref().map(look_up), date_order: locale.date_order }
    }

    /// Whether the zone is UTC.
    pub fn is_utc(&self) -> bool {
        self.zone.is_none()
    }

    /// Whether the zone's offset has ever changed, so that some of its days do not have 24 hours.
    pub fn has_uneven_days(&self) -> bool {
        self.zone.as_ref().is_some_and(|zone| !zone.rules.is_fixed())
    }

    /// Like [`super::parse`], in this zone and date order.
    #[inline]
    pub fn parse<'a>(&self, text: &'a str, ty: Type, scratch: &'a mut Vec<u8>) -> Result<ValueRef<'a>> {
        parse(text, ty, self.zone.as_ref().map(|zone| &zone.rules), self.date_order, scratch)
    }

    /// Whether the values of `ty` are printed differently than in UTC.
    #[inline]
    pub fn affects_printing(&self, ty: Type) -> bool {
        self.zone.is_some() && ty.element().unwrap_or(ty) == Type::TimestampTz
    }

    /// Like [`super::print`], in this zone.
    #[inline]
    pub fn print(&self, value: ValueRef<'_>, ty: Type, out: &mut Vec<u8>) {
        match (self.zone.as_ref().filter(|_| self.affects_printing(ty)), value) {
            (Some(zone), ValueRef::Word(instant)) => datetime::print_in_zone(instant, &zone.rules, false, out),
            (Some(zone), ValueRef::Bytes(instants)) => {
                array::print_text(&print_each(instants, &zone.rules, false), Type::Array(Element::Text), out);
            }
            _ => super::print(value, ty, out),
        }
    }
}

/// Reads a value in which a time without an offset is in `zone`, and the numbers of a date are in `order`.
#[inline]
pub(crate) fn parse<'a>(
    text: &'a str,
    ty: Type,
    zone: Option<&Zone>,
    order: Option<DateOrder>,
    scratch: &'a mut Vec<u8>,
) -> Result<ValueRef<'a>> {
    match ty {
        Type::Date | Type::Timestamp | Type::TimestampTz => datetime::parse(text, ty, zone, order).map(ValueRef::Word),
        Type::Array(_) if crate::drift::has_dates(ty) => {
            scratch.clear();
            array::parse_text(text, ty, scratch, |item, ty, scratch| parse(item, ty, zone, order, scratch))?;
            Ok(ValueRef::Bytes(scratch))
        }
        _ => super::parse(text, ty, scratch),
    }
}

/// Turns an array of `timestamptz` into the array of their texts.
pub(crate) fn print_each(instants: &[u8], zone: &Zone, is_for_json: bool) -> Vec<u8> {
    let ty = Type::TimestampTz.array().expect("there are arrays of timestamps");
    let mut texts = Vec::new();
    let mut text = Vec::new();
    for element in array::elements(instants, ty) {
        if let ValueRef::Word(instant) = element {
            text.clear();
            datetime::print_in_zone(instant, zone, is_for_json, &mut text);
            array::push(ValueRef::Bytes(&text), &mut texts);
        } else {
            array::push(ValueRef::Null, &mut texts);
        }
    }
    texts
}
