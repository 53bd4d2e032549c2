package rebuild

import (
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
)

func TestAnAttemptRebuildsNoTotalLossButThatOfItsConsent(t *testing.T) {
	s := &scene{recovered: true}
	request := Request{AcceptTotalLoss: true}
	request.Consent = LossDigest([]Part{{Span: span("a-b"), TotalLoss: true}})
	outcome, err := Attempt(t.Context(), s, s, request)
	if err != nil || outcome.Rebuilt || !outcome.NeedsConsent || len(s.givenUp) > 0 {
		t.Fatalf("the consent for other keys gives %+v, %v", outcome, err)
	}
	request.Consent = LossDigest(outcome.Parts)
	if outcome, err := Attempt(t.Context(), s, s, request); err != nil || !outcome.Rebuilt {
		t.Errorf("the consent for these keys gives %+v, %v", outcome, err)
	}
}

func TestWhichTotalLossesAreWithinAPlan(t *testing.T) {
	kept := func(keys string) Part { return Part{Span: span(keys), Source: new(pdext.Survivor)} }
	emptied := func(keys string) Part { return Part{Span: span(keys), TotalLoss: true} }
	outdated := func(keys string) Part {
		return Part{Span: span(keys), TotalLoss: true, Source: new(pdext.Survivor)}
	}
	plan := []Part{emptied("a-c"), emptied("c-e"), outdated("e-g"), kept("g-i"), emptied("x-")}
	for _, part := range []Part{emptied("b-d"), outdated("a-g"), kept("i-k"), emptied("y-")} {
		if Unplanned(plan, []Part{part}) != nil {
			t.Errorf("%q is refused", part.Span)
		}
	}
	for _, part := range []Part{emptied("d-f"), outdated("f-h"), emptied("m-n"), outdated("-b")} {
		if Unplanned(plan, []Part{part}) == nil {
			t.Errorf("%q is accepted", part.Span)
		}
	}
	if LossDigest([]Part{emptied("a-b")}) == LossDigest([]Part{outdated("a-b")}) {
		t.Error("the consent to an outdated replica covers the loss of that too")
	}
}
