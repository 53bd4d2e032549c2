package machine

import (
	"os"
	"strconv"
)

// EachThread calls do with the ID of each thread of this process. A thread may have ended by then.
func EachThread(do func(id int)) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name()) // Every name there is a number.
		do(id)
	}
	return err
}
