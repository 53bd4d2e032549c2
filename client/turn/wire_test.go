package turn

import (
	"reflect"
	"testing"
	"time"
)

func TestARequestIsDecodedWithinItsBounds(t *testing.T) {
	for life, kept := range map[time.Duration]time.Duration{
		time.Second: time.Second, time.Hour: MaxLife, -1: MaxLife,
	} {
		got, err := DecodeRequest(Request{7, life, true, true, []Key{1, 2}}.Encode())
		want := Request{7, kept, true, true, []Key{1, 2}}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("a life of %v was decoded as %+v: %v", life, got, err)
		}
	}
	for _, size := range []int{0, 8, headerBytes + 1, headerBytes + 8*(MaxKeys+1)} {
		if _, err := DecodeRequest(make([]byte, size)); err == nil {
			t.Errorf("a request of %d bytes was taken", size)
		}
	}
}
