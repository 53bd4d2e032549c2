package load

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// fileFormat identifies a saved run. Such a file holds the run's ticks, gob-encoded and gzipped,
// and takes a little over a byte for each timestamp.
const fileFormat = "meridian ticks 1"

type tickFile struct {
	encoder *gob.Encoder
	close   func() error
}

func createTickFile(name string) (*tickFile, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, fmt.Errorf("cannot save the run: %w", err)
	}
	zipper, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	zipper.Comment = fileFormat
	finish := func() error { return errors.Join(zipper.Close(), file.Close()) }
	return &tickFile{gob.NewEncoder(zipper), sync.OnceValue(finish)}, nil
}

func (f *tickFile) write(t *tick) error { return f.encoder.Encode(t) }

// savedRun reads a tickFile.
type savedRun struct {
	name    string
	decoder *gob.Decoder
}

func readSavedRun(name string, r io.Reader) (*savedRun, error) {
	unzipper, err := gzip.NewReader(r)
	if err != nil || unzipper.Comment != fileFormat {
		return nil, fmt.Errorf("%s was not written by this version's `bench timestamps --save`",
			name)
	}
	return &savedRun{name, gob.NewDecoder(unzipper)}, nil
}

func (s *savedRun) next() (*tick, error) {
	t := new(tick)
	err := s.decoder.Decode(t)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s is cut short or damaged (%w): leave it out", s.name, err)
	}
	return t, err
}

// Merge sums up the runs that several machines saved, and checks that no two of them got the same
// timestamp. Each of cuts is a time from the start of the run at which a new Phase begins.
func Merge(names []string, cuts ...time.Duration) (*Result, error) {
	return mergeFiles(names, nil, cuts)
}

// MergeAndSave is Merge, and also saves the sum as one run that can be merged again. Reading takes
// time for each file, so hundreds of files are merged faster in groups, on several machines.
func MergeAndSave(names []string, saveAs string, cuts ...time.Duration) (*Result, error) {
	saved, err := createTickFile(saveAs)
	if err != nil {
		return nil, err
	}
	result, err := mergeFiles(names, saved, cuts)
	return result, errors.Join(err, saved.close())
}

func mergeFiles(names []string, save *tickFile, cuts []time.Duration) (*Result, error) {
	var streams []stream
	for _, name := range names {
		file, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		run, err := readSavedRun(name, file)
		if err != nil {
			return nil, err
		}
		streams = append(streams, run)
	}
	merge := newMerge(true)
	merge.save = save
	merge.phases = newPhases(cuts)
	return merge.all(streams)
}
