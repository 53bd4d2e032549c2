// Package fields records what a server does with each field of the requests that it accepts.
//
// Meridian speaks protocols that others define, and implements a part of each. If it simply did not
// read the other fields, a client that set one would get a wrong answer and no error. So each
// server keeps a Table, in which every field is honoured, refused, or a hint that is safe to
// ignore. The table refuses requests at run time, and a test fails when a protocol gains a field
// that the table lacks. journal/request-fields.md has the reasons.
package fields

import (
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
)

// Message is the treatment of one protobuf message. Fields have the names that the protocol gives
// them, and a string may list several, with spaces between them.
type Message struct {
	// Of is a nil pointer of the message's type.
	Of any
	// Honoured fields have their documented effect, or the handler refuses the values that it
	// cannot honour. A message within such a field needs an entry of its own.
	Honoured string
	// Hints maps fields that are not read to the reason why no answer can depend on them.
	Hints map[string]string
	// Refused maps fields that must be empty to the feature that they would need.
	Refused map[string]string
}

// Table is the messages of one server. It is safe for concurrent use.
type Table struct {
	messages map[reflect.Type]Message
	checks   map[reflect.Type][]check
}

// check is a field that is refused or, if lack is empty, one that contains a refused field.
type check struct {
	index int
	lack  string
}

// NewTable works out once which fields a request must be searched for.
func NewTable(messages ...Message) *Table {
	t := &Table{messages: map[reflect.Type]Message{}, checks: map[reflect.Type][]check{}}
	for _, m := range messages {
		t.messages[reflect.TypeOf(m.Of).Elem()] = m
	}
	for message := range t.messages {
		t.checks[message] = t.checksOf(message)
	}
	return t
}

func (t *Table) checksOf(message reflect.Type) (checks []check) {
	m, listed := t.messages[message]
	if !listed {
		return nil
	}
	for name, field := range fieldsOf(message) {
		for names, lack := range m.Refused {
			if lists(names, name) {
				checks = append(checks, check{field.Index[0], fmt.Sprintf("%s (%s)", lack, name)})
			}
		}
		if lists(m.Honoured, name) && len(t.checksOf(elementOf(field.Type))) > 0 {
			checks = append(checks, check{index: field.Index[0]})
		}
	}
	slices.SortFunc(checks, func(a, b check) int { return a.index - b.index })
	return checks
}

// Lack names the feature that a request needs and the server lacks, or is empty if there is none.
func (t *Table) Lack(request any) string { return t.lack(reflect.ValueOf(request)) }

func (t *Table) lack(value reflect.Value) string {
	if value.Kind() == reflect.Slice {
		for i := range value.Len() {
			if lack := t.lack(value.Index(i)); lack != "" {
				return lack
			}
		}
		return ""
	}
	if value.Kind() != reflect.Pointer || value.IsNil() {
		return ""
	}
	message := value.Elem()
	for _, c := range t.checks[message.Type()] {
		field := message.Field(c.index)
		if c.lack != "" && !isEmpty(field) {
			return c.lack
		}
		if lack := t.lack(field); lack != "" {
			return lack
		}
	}
	return ""
}

func isEmpty(field reflect.Value) bool {
	return field.IsZero() || (field.Kind() == reflect.Slice && field.Len() == 0)
}

// Audit lists the fields of these requests, and of the messages within them, that do not have
// exactly one treatment. It also lists the names in the table that the protocol does not have.
func (t *Table) Audit(requests []reflect.Type) (problems []string) {
	seen := map[reflect.Type]bool{}
	for queue := slices.Clone(requests); len(queue) > 0; queue = queue[1:] {
		message := elementOf(queue[0])
		if message.Kind() != reflect.Struct || seen[message] {
			continue
		}
		seen[message] = true
		m := t.messages[message]
		treatments := map[string]int{}
		all := slices.AppendSeq([]string{m.Honoured}, maps.Keys(m.Hints))
		all = slices.AppendSeq(all, maps.Keys(m.Refused))
		for name := range strings.FieldsSeq(strings.Join(all, " ")) {
			treatments[name]++
		}
		for name, field := range fieldsOf(message) {
			if count := treatments[name]; count != 1 {
				problem := fmt.Sprintf("%v.%s has %d treatments", message, name, count)
				problems = append(problems, problem)
			}
			delete(treatments, name)
			if lists(m.Honoured, name) {
				queue = append(queue, field.Type)
			}
		}
		for name := range treatments {
			problems = append(problems, fmt.Sprintf("%v has no field %s", message, name))
		}
	}
	slices.Sort(problems)
	return problems
}

// Served returns the request types of those methods of a gRPC service that a server implements
// itself. A method that it inherits from an embedded "Unimplemented" type is a wrapper that the
// compiler has generated, and is left out.
func Served[Service any](server any) (requests []reflect.Type) {
	for wanted := range reflect.TypeFor[Service]().Methods() {
		method, found := reflect.TypeOf(server).MethodByName(wanted.Name)
		if !found {
			continue
		}
		entry := method.Func.Pointer()
		if file, _ := runtime.FuncForPC(entry).FileLine(entry); file == "<autogenerated>" {
			continue
		}
		if receive, streams := wanted.Type.In(0).MethodByName("Recv"); streams {
			requests = append(requests, receive.Type.Out(0))
		} else if wanted.Type.In(0).Kind() == reflect.Pointer {
			requests = append(requests, wanted.Type.In(0))
		} else {
			requests = append(requests, wanted.Type.In(1))
		}
	}
	return requests
}

// fieldsOf reads a message's descriptor from the tags that the protobuf compiler puts on its type.
func fieldsOf(message reflect.Type) map[string]reflect.StructField {
	found := map[string]reflect.StructField{}
	for field := range message.Fields() {
		if name := field.Tag.Get("protobuf_oneof"); name != "" {
			found[name] = field
		}
		for part := range strings.SplitSeq(field.Tag.Get("protobuf"), ",") {
			if name, ok := strings.CutPrefix(part, "name="); ok {
				found[name] = field
			}
		}
	}
	return found
}

func elementOf(t reflect.Type) reflect.Type {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Map {
		t = t.Elem()
	}
	return t
}

func lists(names, name string) bool { return slices.Contains(strings.Fields(names), name) }
