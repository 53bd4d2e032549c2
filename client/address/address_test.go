package address

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAListIsReadAsPeopleWriteIt(t *testing.T) {
	want := []string{"a:1", "[::1]:2", "10.0.0.3:3"}
	for _, list := range []string{
		"a:1,[::1]:2,10.0.0.3:3",
		"a:1, [::1]:2,\t10.0.0.3:3\r\n",
		"http://a:1/, https://[::1]:2 ,\u00a010.0.0.3:3/",
	} {
		got, err := ParseList(strings.Split(list, ","))
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%q is read as %q, with the error %v", list, got, err)
		}
	}
}

func TestWhatNoServerCouldAnswerAtIsRefusedByName(t *testing.T) {
	for _, bad := range []string{
		"", "a", "a:", "a:x", "a:65536", "a:1/pd", "a:1 b:2", "a:1,b:2", "a b:1", "\ufeffa:1",
	} {
		_, err := ParseList([]string{"good:1", bad})
		if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%q", bad)) {
			t.Errorf("%q gives the error %v", bad, err)
		}
	}
}
