package protolimit

import (
	"reflect"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// mapEntryBytes stands for a key, a value and their share of a map's buckets.
	mapEntryBytes = 96
	// A map travels as a list of messages, each with a key in field 1 and a value in field 2.
	mapKeyField   = 1
	mapValueField = 2
)

// layout is what Check needs to know of a type of message. It is read from the tags of the
// generated struct, because gogo/protobuf's types are not in the registry of descriptors.
type layout struct {
	fields map[protowire.Number]field
	// isEntry is set for the entries of a map.
	isEntry bool
}

// field is zero for a number that the type does not know. A decoder copies or skips such a field.
type field struct {
	// bytesEach is what a decoder allocates for each occurrence.
	bytesEach int
	// kind is the wire type of one element.
	kind protowire.Type
	// packs is set for a list of numbers, of which one occurrence may hold many.
	packs bool
	// message is set if the field is a message itself.
	message *layout
}

// layouts maps a struct's reflect.Type to its *layout.
var layouts sync.Map

func layoutOf(message reflect.Type) *layout {
	known, ok := layouts.Load(message)
	if !ok {
		known, _ = layouts.LoadOrStore(message, builder{}.layout(message))
	}
	return known.(*layout)
}

// builder remembers the layouts that it has begun, since a type may contain itself.
type builder map[reflect.Type]*layout

func (b builder) layout(message reflect.Type) *layout {
	if l := b[message]; l != nil {
		return l
	}
	l := &layout{fields: map[protowire.Number]field{}}
	b[message] = l
	b.addFields(l, message, 0)
	if m, ok := reflect.New(message).Interface().(interface{ XXX_OneofWrappers() []any }); ok {
		// Each alternative of a oneof is the only field of a small struct of its own.
		for _, wrapper := range m.XXX_OneofWrappers() {
			holder := reflect.TypeOf(wrapper).Elem()
			b.addFields(l, holder, int(holder.Size()))
		}
	}
	return l
}

func (b builder) addFields(l *layout, holder reflect.Type, holderBytes int) {
	for member := range holder.Fields() {
		// A tag reads like "bytes,2,rep,name=pairs".
		tag := strings.Split(member.Tag.Get("protobuf"), ",")
		if len(tag) < 2 {
			continue
		}
		number, _ := strconv.Atoi(tag[1])
		f := b.field(member.Type)
		f.bytesEach += holderBytes
		f.kind = kindOf(member.Tag.Get("protobuf"))
		if member.Type.Kind() == reflect.Map {
			f.message = b.entry(member)
		}
		l.fields[protowire.Number(number)] = f
	}
}

func (b builder) entry(member reflect.StructField) *layout {
	key := field{kind: kindOf(member.Tag.Get("protobuf_key"))}
	value := b.field(member.Type.Elem())
	value.kind = kindOf(member.Tag.Get("protobuf_val"))
	fields := map[protowire.Number]field{mapKeyField: key, mapValueField: value}
	return &layout{fields: fields, isEntry: true}
}

func kindOf(tag string) protowire.Type {
	switch encoding, _, _ := strings.Cut(tag, ","); encoding {
	case "bytes":
		return protowire.BytesType
	case "fixed32":
		return protowire.Fixed32Type
	case "fixed64":
		return protowire.Fixed64Type
	}
	return protowire.VarintType
}

func (b builder) field(t reflect.Type) (f field) {
	switch t.Kind() {
	case reflect.Struct:
		f.message = b.layout(t)
	case reflect.Pointer:
		f = b.field(t.Elem())
		f.bytesEach += int(t.Elem().Size())
	case reflect.Map:
		f.bytesEach = mapEntryBytes
	case reflect.Slice:
		element := t.Elem()
		if element.Kind() == reflect.Uint8 {
			return field{}
		}
		f = b.field(element)
		f.bytesEach += int(element.Size())
		isText := element.Kind() == reflect.String || element.Kind() == reflect.Slice
		f.packs = f.message == nil && !isText
	}
	return f
}
