package pdhttp

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// listAcrossMerge lists two pages of ranges. Between the pages, the range at an index is merged
// with the next.
func listAcrossMerge(t *testing.T, index int) ([]region, error) {
	bound := func(i int) []byte { return fmt.Appendf(nil, "%05d", i) }
	var ranges []admin.Range
	for i := range pdPage + 3 {
		ranges = append(ranges, admin.RangeOf(&rangemap.Range{Start: bound(i), End: bound(i + 1)}))
	}
	merged := slices.Replace(slices.Clone(ranges), index, index+2,
		admin.RangeOf(&rangemap.Range{Start: bound(index), End: bound(index + 2)}))
	read := func(page query.Search) ([]admin.Range, error) {
		if len(page.Start) == 0 {
			return ranges[:page.Limit], nil
		}
		first := slices.IndexFunc(merged, func(r admin.Range) bool {
			return bytes.Compare(r.End, page.Start) > 0
		})
		return merged[first:], nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		writeRegions(w, query.Search{Limit: 2 * pdPage}, read)
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var list struct{ Regions []region }
	err = json.NewDecoder(response.Body).Decode(&list)
	return list.Regions, err
}

func TestAListHasNoRoutesThatOverlap(t *testing.T) {
	list, err := listAcrossMerge(t, pdPage)
	if err != nil || len(list) != pdPage+2 {
		t.Fatalf("after a merge within a page, %d ranges are listed: %v", len(list), err)
	}
	list, err = listAcrossMerge(t, pdPage-1)
	if err == nil {
		t.Fatalf("after a merge across two pages, the list has %+v", list[pdPage-1:pdPage+1])
	}
}
