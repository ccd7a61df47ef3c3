package wholecluster

import (
	"flag"
	"regexp"
)

var (
	runsPending = flag.Bool("pending", false, "also inject the faults whose fixes are still being written")
	// pendingCases matches the names of the cases with those faults.
	pendingCases = regexp.MustCompile(`lose-file-identity|^start[^/]*/.*(open|stat|read)-\w+\.journal-\d/all`)
)

func isPending(name string) bool { return !*runsPending && pendingCases.MatchString(name) }
