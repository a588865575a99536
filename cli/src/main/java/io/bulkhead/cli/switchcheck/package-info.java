/** The command that checks, on an Open vSwitch host, the settings that OpenFlow does not show. */
package io.bulkhead.cli.switchcheck;
