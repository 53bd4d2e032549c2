package main

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client"
)

// controls has one function for each judge, which plants a violation in a record that has some
// successful operations of each kind. Each plants the smallest error that it can.
var controls = map[string]func(r *record){
	"P1/unique": func(r *record) { r.plant(r.last(kindTimestamp)) },
	"P1/ids":    func(r *record) { r.plant(r.last(kindID)) },
	"P1/order":  func(r *record) { r.plantLower(kindTimestamp, kindTimestamp) },
	"P3/epochs": func(r *record) { r.plantLower(kindRoute, kindRoute) },
	"P3/forged": func(r *record) {
		r.plant(op{Kind: kindCached, Route: &client.Route{}})
		r.plant(op{Kind: kindCached, Route: &client.Route{Replicas: []client.Replica{{}}}})
	},
	"P3/cache": func(r *record) {
		r.plant(op{Kind: kindCached, Key: "control", Value: 1})
		r.plantLower(kindCached, kindCached)
	},
	"P3/pins": func(r *record) {
		pinned := client.Route{Replicas: []client.Replica{{Node: 1, Addr: "a"}, {Node: 2}}}
		later := client.Route{Replicas: pinned.Replicas[:1]}
		later.Epoch.ConfVer++
		r.plant(op{Kind: kindRoute, Key: "control", Route: &later})
		r.plant(op{Kind: kindPin, Key: "control", Route: &pinned, Via: "a"})
	},
	"live/feed": func(r *record) { r.declare(fed, r.end(), r.end()+feedLag+time.Millisecond) },
	"P4/commits": func(r *record) {
		r.plantLower(kindTransfer, kindCounter)
	},
	"P1/clock": func(r *record) {
		o := r.last(kindTimestamp)
		o.Value += uint64(time.Hour.Milliseconds()) << 18
		r.Windows = nil
		r.plant(o)
	},
	"P1/jump": func(r *record) {
		ahead := r.Began.Add(r.end() + longestJump + 3*time.Millisecond)
		o := r.plant(op{Kind: kindTimestamp, Value: uint64(ahead.UnixMilli()) << 18})
		r.declare(takenOver, o.Sent, o.Got)
	},
	"P2/silence": func(r *record) {
		o := r.last(kindID)
		r.declare(noMajority, o.Sent, o.Got)
	},
	"P4/registers": func(r *record) {
		stale := r.last(kindWrite)
		newer := stale
		newer.Value = 1 << 62
		r.plant(newer)
		stale.Kind = kindRead
		r.plant(stale)
	},
	"P4/inserts": func(r *record) {
		key := r.last(kindInsert).Key
		r.Ops = slices.DeleteFunc(r.Ops, func(o op) bool {
			return o.Kind == kindReadBack && o.Key == key
		})
		r.plant(op{Kind: kindReadBack, Key: key})
	},
	"P4/bank": func(r *record) { r.plant(op{Kind: kindAudit, Value: bankTotal + 1}) },
	"P4/lease": func(r *record) {
		o := r.plant(op{Kind: kindRead})
		r.declare(keysStopped, o.Sent, o.Got)
	},
	"P4/votes": func(r *record) {
		r.plant(op{Kind: kindCounted, Key: "control", Value: 1})
		r.plant(op{Kind: kindTerm, Key: "control", Value: 1})
	},
	"P5/moves": func(r *record) {
		o := r.plant(op{Kind: kindMove, Key: "replica-lost"})
		r.declare(storesWell, o.Sent, o.Got)
	},
	"P6/budget": func(r *record) { r.plant(op{Kind: kindRepair, Value: 2, Count: 1000}) },
	"P9/too-good": func(r *record) {
		o := r.plant(op{Kind: kindStatus, Claim: &claim{Keys: "served"}})
		r.declare(keysDown, o.Sent-statusSlack, o.Got)
	},
	"P9/too-bad": func(r *record) {
		for i := range 100 * registers {
			r.plant(op{Kind: kindWrite, Key: registerKey(i % registers)})
		}
		r.plant(op{Kind: kindStatus, Claim: &claim{Keys: "unavailable"}})
	},
	"live/outage": func(r *record) {
		r.declare(keysServed, r.end(), r.end()+longestStall+time.Millisecond)
	},
	"live/client-outage": func(r *record) {
		// Another client is served throughout, and this one by all ranges but the last.
		from := r.end()
		to := from + longestStall + time.Millisecond
		for i := range 2*registers - 1 {
			o := op{Kind: kindInsert, Key: registerKey(i % registers), OK: true}
			o.Via = []string{"another", ""}[i/registers]
			o.Sent = from + second
			o.Got = o.Sent
			r.Ops = append(r.Ops, o)
		}
		r.declare(clientServed, from, to)
	},
	"live/progress": func(r *record) {
		r.declare(kindServed, r.end(), r.end()+longestStall+time.Millisecond)
	},
	"live/fairness": func(r *record) {
		sent := r.end()
		overtaker := op{Kind: kindPayment, Via: "another", Sent: sent, Got: sent, OK: true}
		r.Ops = append(r.Ops, slices.Repeat([]op{overtaker}, mostOvertakers+1)...)
		r.Ops = append(r.Ops, op{Kind: kindPayment, Sent: sent, Got: sent + longestStall + 1})
	},
	"live/shield": func(r *record) {
		relayed := r.plant(op{Kind: kindSource, Key: "relay"})
		r.declare(relaysSuffice, relayed.Sent, r.plant(op{Kind: kindSource, Key: "member"}).Got)
	},
	"P4/payments": func(r *record) { r.plant(r.plant(op{Kind: kindPayment, Value: 1 << 62})) },
	"P4/idle-rival": func(r *record) {
		o := r.plant(op{Kind: kindTry})
		r.declare(rebuiltAway, o.Sent, o.Got)
	},
	"live/service": func(r *record) { r.declare(mustServe, r.end(), r.end()+time.Minute) },
	"timing/P8":    func(r *record) { r.declare(reachable, r.end(), r.end()+time.Minute) },
	"timing/relay": func(r *record) { r.declare(viaServed, r.end(), r.end()+time.Minute) },
	"timing/reboot": func(r *record) {
		r.declare(mustResume, r.end(), r.end()+time.Minute)
		late := r.end() + resumeWithin + time.Millisecond
		r.Ops = append(r.Ops, op{Kind: kindTimestamp, OK: true, Sent: late, Got: late})
	},
	"P1/deadlines": func(r *record) { r.plantLower(kindTimestamp, kindHasty) },
	"P4/swaps": func(r *record) {
		r.plant(op{Kind: kindNoSwap, Key: "control", Value: 1 << 62})
		r.plant(op{Kind: kindGet, Key: "control", Value: 1 << 62})
	},
	"P4/keys": func(r *record) {
		// One delete, even of unknown outcome, cannot explain that the key vanishes twice.
		r.Ops = append(r.Ops, op{Kind: kindPut, Key: "control"})
		for i := range uint64(2) {
			r.plant(op{Kind: kindPut, Key: "control", Value: 1<<62 + i})
			r.plant(op{Kind: kindGet, Key: "control"})
		}
	},
	"state/registers": func(r *record) {
		r.plant(op{Kind: kindSave, Key: "control", Value: 1 << 62})
		r.plant(op{Kind: kindLoad, Key: "control"})
	},
	"state/safe-point": func(r *record) {
		r.plant(op{Kind: kindSafePoint, Value: r.last(kindSafePoint).Value + 1})
		r.plantLower(kindSafePoint, kindSafePoint)
	},
	"security/lies": func(r *record) {
		o := r.last(kindTimestamp)
		r.plant(op{Kind: kindLie, Via: o.Via, Value: o.Value})
	},
	"api/holds":       func(r *record) { r.plant(op{Kind: kindHeld, Saw: "not leader"}) },
	"P4/scans":        plantWrongAnswer(kindScan),
	"P4/constants":    plantWrongAnswer(kindConstant),
	"P4/outcomes":     plantWrongAnswer(kindOutcome),
	"P4/lasting":      plantWrongAnswer(kindLasting),
	"P9/success":      plantWrongAnswer(kindSuccess),
	"P6/placed":       plantWrongAnswer(kindPlaced),
	"api/limits":      plantWrongAnswer(kindLimit),
	"api/refusals":    plantWrongAnswer(kindRefusal),
	"state/kept":      plantWrongAnswer(kindKept),
	"security/rights": plantWrongAnswer(kindRight),
	"security/theft":  plantWrongAnswer(kindTheft),
}

func plantWrongAnswer(k kind) func(*record) {
	return func(r *record) {
		o := r.last(k)
		o.Kind = k
		o.Saw = o.Want + "?"
		r.plant(o)
	}
}

// catchesControl reports whether the judge finds more in a copy of r with a planted violation than
// the findings that it had in r itself.
func (j judge) catchesControl(r record, findings int) bool {
	if j.allowsLosses() {
		r = *r.withoutLosses()
		r.Losses = nil
	}
	r.Ops = slices.Clone(r.Ops)
	r.Windows = slices.Clone(r.Windows)
	controls[j.promise](&r)
	return len(j.run(&r)) > findings
}

func (r *record) last(k kind) op {
	for _, o := range slices.Backward(r.Ops) {
		if o.Kind == k && o.OK {
			return o
		}
	}
	return op{}
}

// end looks at every operation, since a client can be descheduled before it adds its own.
func (r *record) end() time.Duration {
	latest := time.Duration(0)
	for i := range r.Ops {
		latest = max(latest, r.Ops[i].Got)
	}
	return latest + 10*time.Millisecond
}

// plant appends a successful operation that begins after the last one has ended.
func (r *record) plant(o op) op {
	o.OK = true
	o.Sent = r.end()
	o.Got = o.Sent + time.Millisecond
	r.Ops = append(r.Ops, o)
	return o
}

func (r *record) plantLower(than, as kind) {
	o := r.last(than)
	o.Kind = as
	o.Value--
	r.plant(o)
}

func (r *record) declare(f fact, from, to time.Duration) {
	r.Windows = append(r.Windows, window{Fact: f, Why: "a control", From: from, To: to})
}
