package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestCheckRequiresThatDeliveriesGiveTheStoredState(t *testing.T) {
	deliver := func(seconds time.Duration, pairs ...int) Delivery {
		return Delivery{ReceivedAt: seconds * time.Second, Points: makePoints(pairs)}
	}
	first, correction := deliver(1, 1, 7, 20, 1, 30, 1), deliver(3, 20, 2)
	deletion := Delivery{ReceivedAt: 5 * time.Second, Deleted: &series.Interval{End: 10}}
	for name, test := range map[string]struct {
		deliveries []Delivery
		expected   []Kind
	}{
		"every change":              {[]Delivery{first, correction, deletion}, nil},
		"a repeated suffix":         {[]Delivery{first, correction, first, correction, deletion}, nil},
		"only the last values":      {[]Delivery{deliver(6, 20, 2, 30, 1)}, nil},
		"a missing point":           {[]Delivery{correction}, []Kind{KindLost}},
		"a missing correction":      {[]Delivery{first, deletion}, []Kind{KindOrder}},
		"a missing deletion":        {[]Delivery{first, correction}, []Kind{KindOrder}},
		"a value that nobody wrote": {[]Delivery{first, deliver(2, 20, 9), correction, deletion}, []Kind{KindPhantom}},
		"a late delivery":           {[]Delivery{deliver(40, 20, 2, 30, 1)}, []Kind{KindStall}},
	} {
		history := &History{
			Writes:        []*Write{makeWrite("a", 0, 1, 1, 7, 20, 1, 30, 1), makeWrite("a", 2, 3, 20, 2), makeDelete("a", 4, 5)},
			Reads:         []*Read{makeRead(8, 9, 20, 2, 30, 1)},
			Subscriptions: []*Subscription{{Deliveries: map[string][]Delivery{"": test.deliveries}, End: makeSpan(10, 50)}},
		}
		require.Equal(t, test.expected, slices.Collect(maps.Keys(Check(history, PromisedMaxStall).ViolationCounts)), name)
	}
}
