package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

const (
	readerCount  = 4
	readInterval = 25 * time.Millisecond
	// A read of the newest points covers this long before its call, and all later times.
	recentSpan = time.Second
	maxOldSpan = 8 * time.Second
)

// startReaders starts closed-loop readers. The last one uses HTTP.
func (r *Recorder) startReaders() {
	shared := r.contended[streamsPerClient:]
	for index := range readerCount {
		r.startLoop(readInterval, func(random *rand.Rand) {
			read := r.makeRead(random, pick(random, r.streams))
			if choice := random.IntN(4); choice < 2 {
				read = r.makeRecentRead([]series.Stream{r.getFocus(shared), pick(random, r.contended)}[choice])
				read.Interval.Start -= int64(maxOverwriteAge)
				read.Width = time.Duration(random.IntN(2))
			}
			if index == readerCount-1 {
				r.readWithHTTP(r.lifetime, r.pickAddress(random), requestTimeout, read)
				return
			}
			read.Reader = fmt.Sprintf("client-%d", index)
			_ = r.readWithClient(r.lifetime, read) // The history has the error.
		})
	}
}

func (r *Recorder) makeRecentRead(stream series.Stream) *history.Read {
	now := r.getElapsed()
	return &history.Read{Stream: stream.Name, Interval: series.Interval{Start: int64(now - recentSpan), End: int64(now + time.Hour)}}
}

// makeRead returns a raw or a window read of new or old points.
func (r *Recorder) makeRead(random *rand.Rand, stream series.Stream) *history.Read {
	read := r.makeRecentRead(stream)
	if random.IntN(2) == 0 {
		read.Interval.Start = random.Int64N(int64(r.getElapsed())) - int64(recentSpan)
		read.Interval.End = read.Interval.Start + random.Int64N(int64(maxOldSpan))
	}
	if random.IntN(2) == 0 {
		read.Width = time.Millisecond + time.Duration(random.Int64N(int64(recentSpan)))
	}
	return read
}

func (r *Recorder) readWithClient(ctx context.Context, read *history.Read) error {
	return r.recordRead(read, func() (err error) {
		if id := series.IDFromName(read.Stream); read.Width == 0 {
			read.Points, err = r.connection.Raw(ctx, id, read.Interval)
		} else {
			read.Windows, err = r.connection.WithFlaggedSamples().Windows(ctx, id, read.Interval, read.Width)
		}
		return err
	})
}
